# libFuzzer targets, for the preset `fuzz`.
option(POLDER_FUZZ "Build the fuzzers" OFF)
if(NOT POLDER_FUZZ)
  return()
endif()

add_custom_target(fuzzers)

function(polder_add_fuzzer name)
  add_executable(fuzz_${name} ${name}_fuzzer.cpp)
  target_link_libraries(fuzz_${name} PRIVATE ${ARGN})
  target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers fuzz_${name})
endfunction()

polder_add_fuzzer(framing polder_os)
polder_add_fuzzer(frame_file polder_os)
polder_add_fuzzer(machine polder_protocol)
polder_add_fuzzer(packing polder_os)
polder_add_fuzzer(squeeze polder_model)
polder_add_fuzzer(stripes polder_os)
polder_add_fuzzer(table polder_protocol polder_worker)
polder_add_fuzzer(codec polder_agent polder_worker)
