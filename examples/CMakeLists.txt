# Builds alone against an installed kvhandoff, or as a part of a project that has the target.
cmake_minimum_required(VERSION 3.25)
project(kvhandoff_examples LANGUAGES CXX)

if(NOT TARGET kvhandoff::kvhandoff)
  find_package(kvhandoff 0.1 REQUIRED)
endif()

foreach(name source loader)
  add_executable(${name}_example ${name}.cpp)
  target_link_libraries(${name}_example PRIVATE kvhandoff::kvhandoff)
endforeach()
