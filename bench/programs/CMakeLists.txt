add_library(bench_program STATIC program.cpp)
target_link_libraries(bench_program PUBLIC bench_common polder::polder)

foreach(name IN ITEMS barrier heavy hot operations paced relax roofline swaps uneven)
  add_executable(bench-${name} ${name}.cpp)
  target_link_libraries(bench-${name} PRIVATE bench_program)
endforeach()

# Thousands of copies take turns on the cores. At one address they share what the branch predictors
# have learnt, which saves a fifth of their time.
target_link_options(bench-paced PRIVATE -no-pie)
