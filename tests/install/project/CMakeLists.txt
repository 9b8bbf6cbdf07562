cmake_minimum_required(VERSION 3.25)
project(users_model LANGUAGES C CXX)

if(POLDER_URL)
  include(FetchContent)
  FetchContent_Declare(polder GIT_REPOSITORY ${POLDER_URL} GIT_TAG ${POLDER_TAG})
  FetchContent_MakeAvailable(polder)
else()
  find_package(polder 0.1 REQUIRED)
endif()
find_package(fmt REQUIRED)

add_executable(heat heat.cpp)
target_link_libraries(heat PRIVATE polder::polder polder::zarr fmt::fmt)

add_executable(heat3d heat3d.cpp)
target_link_libraries(heat3d PRIVATE polder::polder fmt::fmt)

add_executable(heat-c heat.c)
target_link_libraries(heat-c PRIVATE polder::c)
