add_executable(serial-from-state serial_from_state.cpp)
target_link_libraries(serial-from-state PRIVATE flood_options)
