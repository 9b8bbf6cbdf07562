polder_add_tests(agent_tests polder_agent)
target_compile_definitions(agent_tests PRIVATE FIXTURES="${PROJECT_SOURCE_DIR}/tests/saves")
