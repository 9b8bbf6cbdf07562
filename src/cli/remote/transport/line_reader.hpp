#pragma once

#include <string>
#include <vector>

namespace polder::remote {

// Cuts what arrives on a descriptor into lines.
class LineReader {
 public:
  explicit LineReader(int input) : input_(input) {}

  int descriptor() const { return input_; }
  bool is_closed() const { return is_closed_; }

  // Reads once. The lines have no newlines.
  std::vector<std::string> read();

 private:
  int input_;
  std::string unfinished_;
  bool is_closed_ = false;
};

}  // namespace polder::remote
