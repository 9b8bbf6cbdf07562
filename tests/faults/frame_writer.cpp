// Tells in its file if a save changes a stream's buffer, which another thread might be filling.
#include <fstream>
#include <polder/polder.hpp>

namespace {

struct Buffer : std::filebuf {
  using std::filebuf::pptr;
};

}  // namespace

int main() {
  polder::Job job;
  Buffer buffer;
  buffer.open("places-" + std::to_string(job.rank()), std::ios::out);
  std::ostream places(&buffer);
  const char* left = buffer.pptr();
  for (auto& step : job.supersteps(40)) {
    if (buffer.pptr() != left) places << "changed ";
    places << std::string(step.number() % 10 == 9 ? 2000 : 0, '.') << places.tellp() << ' ';
    left = buffer.pptr();
  }
}
