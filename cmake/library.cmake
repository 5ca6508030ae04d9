# libkvhandoff: what an inference engine embeds.
find_package(Boost 1.81 REQUIRED)
find_package(Protobuf REQUIRED)
find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)

kvhandoff_list_sources(library_sources net transport transfer liveness)
add_library(kvhandoff STATIC ${library_sources})
add_library(kvhandoff::kvhandoff ALIAS kvhandoff)
kvhandoff_add_protos(kvhandoff handshake transfer liveness)
target_compile_features(kvhandoff PUBLIC cxx_std_20)
target_include_directories(kvhandoff PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                           PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(kvhandoff PRIVATE Boost::headers protobuf::libprotobuf fmt::fmt
                      PkgConfig::isal PkgConfig::sodium Threads::Threads)

# The library together with its private headers, for the cluster and the tests.
add_library(kvhandoff_internal INTERFACE)
target_include_directories(kvhandoff_internal INTERFACE ${PROJECT_SOURCE_DIR}/src)
target_include_directories(kvhandoff_internal SYSTEM INTERFACE ${PROJECT_BINARY_DIR}/generated)
target_link_libraries(kvhandoff_internal INTERFACE kvhandoff Boost::headers protobuf::libprotobuf
                      fmt::fmt)
