# Defines kvhandoff::kvhandoff for find_package(kvhandoff).
include(${CMAKE_CURRENT_LIST_DIR}/library_dependencies.cmake)
include(${CMAKE_CURRENT_LIST_DIR}/kvhandoff-targets.cmake)
