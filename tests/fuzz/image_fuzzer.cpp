// Any file is loaded into an image as a program, or refused. Nothing runs it.
#include "harness.hpp"
#include "image/machine/loader.hpp"

using namespace polder;
using namespace polder::image;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const fuzz::Folder folder;
  const std::string path = folder.write("program", fuzz::text_of(data, size));
  AddressSpace memory;
  CodeFiles code;
  fuzz::passes<std::runtime_error>([&] { load({path, {path}}, 0, memory, code); });
  memory.unmap(0, Address{1} << 47);
  return 0;
}
