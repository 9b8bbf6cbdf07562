# Two solvers that share no code with the flood model, to hold it against.
find_package(nlohmann_json REQUIRED)
add_executable(flood-godunov first_order.cpp main.cpp riemann.cpp second_order.cpp)
target_link_libraries(flood-godunov PRIVATE nlohmann_json::nlohmann_json)
if(POLDER_SANITIZE STREQUAL "thread")
  target_compile_options(flood-godunov PRIVATE -fno-sanitize=thread)
endif()
