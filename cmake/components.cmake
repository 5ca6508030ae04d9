# Sets OUTPUT to the C++ sources in the given directories under src/.
function(kvhandoff_list_sources OUTPUT)
  list(TRANSFORM ARGN REPLACE "(.+)" "${PROJECT_SOURCE_DIR}/src/\\1/*.cpp" OUTPUT_VARIABLE patterns)
  file(GLOB sources CONFIGURE_DEPENDS ${patterns})
  set(${OUTPUT} ${sources} PARENT_SCOPE)
endfunction()

# Generates the protobuf headers without compiling anything, for clang-tidy.
add_custom_target(kvhandoff_proto_headers)

# Compiles proto/kvhandoff/NAME.proto into TARGET for each NAME. Sources include it as
# "kvhandoff/NAME.pb.h". Protobuf derives global symbols from that path, so the directory keeps them
# apart from those of an engine that has its own NAME.proto.
function(kvhandoff_add_protos TARGET)
  set(output_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${output_directory})
  foreach(name IN LISTS ARGN)
    add_custom_command(
      OUTPUT ${output_directory}/kvhandoff/${name}.pb.cc ${output_directory}/kvhandoff/${name}.pb.h
      COMMAND protobuf::protoc --cpp_out=${output_directory} -I ${PROJECT_SOURCE_DIR}/proto
              ${PROJECT_SOURCE_DIR}/proto/kvhandoff/${name}.proto
      DEPENDS ${PROJECT_SOURCE_DIR}/proto/kvhandoff/${name}.proto)
    target_sources(${TARGET} PRIVATE ${output_directory}/kvhandoff/${name}.pb.cc)
    target_sources(kvhandoff_proto_headers PRIVATE ${output_directory}/kvhandoff/${name}.pb.h)
  endforeach()
  target_include_directories(${TARGET} SYSTEM PRIVATE ${output_directory})
endfunction()

# Adds the static library kvhandoff_NAME from src/DIRECTORY, linked to the remaining arguments.
function(kvhandoff_add_component NAME DIRECTORY)
  kvhandoff_list_sources(sources ${DIRECTORY})
  add_library(kvhandoff_${NAME} STATIC ${sources})
  target_link_libraries(kvhandoff_${NAME} PUBLIC kvhandoff_internal ${ARGN})
endfunction()
