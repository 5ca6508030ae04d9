# Builds the module for a wheel, or else assembles the importable package in python/kvhandoff under
# the build directory.
find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 2.10 CONFIG REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS native/*.cpp)
pybind11_add_module(kvhandoff_python NO_EXTRAS ${sources})
target_link_libraries(kvhandoff_python PRIVATE kvhandoff::kvhandoff fmt::fmt)
# Other extension modules in the process must not bind to this module's copy of the library.
target_link_options(kvhandoff_python PRIVATE LINKER:--exclude-libs,ALL)
set_target_properties(kvhandoff_python PROPERTIES OUTPUT_NAME _native
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/kvhandoff)

if(SKBUILD)
  find_program(PATCHELF patchelf REQUIRED)
  set(wheel_targets kvhandoff_python)
  if(KVHANDOFF_BUILD_CLUSTER)
    list(APPEND wheel_targets kvhandoff_cli)
    set(program_argument "BUILT_PROGRAM [[$<TARGET_FILE:kvhandoff_cli>]]")
  endif()
  set_property(TARGET ${wheel_targets} APPEND PROPERTY LINK_OPTIONS LINKER:--strip-all)
  install(TARGETS ${wheel_targets} DESTINATION kvhandoff COMPONENT python)
  install(CODE "
    include([[${PROJECT_SOURCE_DIR}/cmake/bundle_libraries.cmake]])
    kvhandoff_bundle_libraries(
      BUILT_MODULE [[$<TARGET_FILE:kvhandoff_python>]] ${program_argument}
      PACKAGE_DIRECTORY \"\${CMAKE_INSTALL_PREFIX}/kvhandoff\"
      PATCHELF [[${PATCHELF}]] NM [[${CMAKE_NM}]])"
    COMPONENT python)
  return()
endif()

file(GLOB_RECURSE package_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}
     kvhandoff/*.py kvhandoff/*.pyi kvhandoff/py.typed)
foreach(file IN LISTS package_files)
  configure_file(${file} ${file} COPYONLY)
endforeach()
