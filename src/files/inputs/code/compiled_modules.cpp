#include "files/inputs/code/compiled_modules.hpp"

#include <fstream>

#include "os/files/file_stamp.hpp"

namespace polder::inputs {

// A cached one has the interpreter's tag in its name, wherever it lies.
bool is_bytecode_without_source(const std::string& name) {
  return name.ends_with(".pyc") && name.find("__pycache__/") == name.npos &&
         name.find(".cpython-") == name.npos;
}

bool is_unchecked_bytecode(const std::string& name) {
  constexpr std::streamoff kFlagsOffset = 4;
  return name.ends_with(".pyc") && stamp_of(name).value_or(FileStamp()).is_file() &&
         std::ifstream(name, std::ios::binary).seekg(kFlagsOffset).get() == 1;
}

}  // namespace polder::inputs
