// Takes back what a timeline did after the save from which the job has gone another way.
#pragma once

#include "image/files/notebook.hpp"

namespace polder::image {

// Takes the steps back of all ranks, the last first, and strikes each out. Other ranks wait for it.
// It returns early, with the notebooks unsettled, if one has been moved with its folder.
// Throws UsageError, before any change, if one cannot be taken.
void take_back(NotebookSet books, const std::function<bool(const Note&)>& is_abandoned);

// Copies bytes of a file that is about to lose them, since they need not be the job's.
void set_aside(const Notebook& book, const std::string& path, std::uint64_t offset,
               std::uint64_t size);

void move_aside(const Notebook& book, const std::string& path);

}  // namespace polder::image
