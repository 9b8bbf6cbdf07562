polder_add_tests(launch_tests polder_cli)
set_source_files_properties(
  from_0_3_test.cpp PROPERTIES COMPILE_DEFINITIONS
                               DUES_FIXTURE="${CMAKE_CURRENT_SOURCE_DIR}/dues-0.3.0")

add_executable(ticker ticker.cpp)
target_link_libraries(ticker PRIVATE polder::polder)

add_executable(scribe scribe.cpp)
target_link_libraries(scribe PRIVATE polder::polder)
