find_package(CURL 7.87 REQUIRED GLOBAL)
find_package(OpenSSL REQUIRED GLOBAL)
find_package(nlohmann_json REQUIRED GLOBAL)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_library(polder_control STATIC ${sources})
target_link_libraries(polder_control PUBLIC polder_protocol polder_os CURL::libcurl OpenSSL::SSL
                                            nlohmann_json::nlohmann_json Threads::Threads)
