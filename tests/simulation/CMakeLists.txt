file(GLOB world_sources CONFIGURE_DEPENDS world/*.cpp)
add_library(kvhandoff_world STATIC ${world_sources})
target_include_directories(kvhandoff_world PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(kvhandoff_world PUBLIC kvhandoff_internal)
# world/page_detach.h says why.
target_link_options(kvhandoff_world INTERFACE LINKER:--wrap=madvise LINKER:--undefined=__wrap_madvise)
# GCC 12 warns wrongly about the defaulted strings of options that use designated initializers.
target_compile_options(kvhandoff_world PUBLIC $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
