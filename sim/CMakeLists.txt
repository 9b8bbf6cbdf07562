find_package(Boost REQUIRED COMPONENTS context)
find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS program/*.cpp)
add_library(polder_random_programs STATIC ${sources})
target_include_directories(polder_random_programs PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(polder_random_programs PUBLIC polder_worker polder::zarr)

add_executable(polder-random-program random_program_main.cpp)
target_link_libraries(polder-random-program PRIVATE polder_random_programs CLI11::CLI11)

file(GLOB sources CONFIGURE_DEPENDS *.cpp world/*.cpp check/*.cpp scale/*.cpp)
list(FILTER sources EXCLUDE REGEX "main\\.cpp$")
add_library(polder_sim STATIC ${sources})
target_link_libraries(polder_sim PUBLIC polder_random_programs polder_protocol Boost::context)

add_executable(polder-sim main.cpp)
target_link_libraries(polder-sim PRIVATE polder_sim CLI11::CLI11)
