# The kvhandoff program. Each component depends only on those above it.
find_package(Boost 1.81 REQUIRED COMPONENTS json)
find_package(spdlog REQUIRED)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)

kvhandoff_add_component(model PkgConfig::xxhash)
