// For bindings to languages that, unlike C and C++, can tell what their types and loops are
// made of.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "polder/core.hpp"

namespace polder::core {

// Describes the element of the next array, state or mailbox that is declared, as by the names,
// types and offsets of its fields. A save with another description has another declaration.
void describe_next_element(Worker& worker, std::string description);

// For a binding that saves the program's variables itself. Each save calls `fill`, after its
// superstep's views have ended, and holds what that returns. It may throw UsageError.
void keep_in_saves(Worker& worker, std::function<std::string()> fill);

// For a language whose files have buffers of their own. Of the descriptors that it is given,
// `flush` flushes and returns those of its files, which a restart puts back at their saved places.
using FlushFiles = std::set<int> (*)(const std::set<int>& descriptors);
void flush_before_saves(FlushFiles flush);

// For a language with libraries of its own. `find` names those that hold open files, by descriptor.
using Libraries = std::map<int, std::string>;
using FindLibrary = Libraries (*)();
void look_for_libraries_by(FindLibrary find);

// What `fill` gave for the save that this worker starts from. None if that save had no `fill`.
std::optional<std::string> saved_blob(Worker& worker);

// Ends every keep of that variable, where Worker::release ends one.
void release_wholly(Worker& worker, const void* variable);

// For a variable that older saves hold as a piece of `bytes`, whose moves they have missed.
void keep_former_piece(Worker& worker, Variable variable, std::size_t bytes);

// For a language that hands an array over element by element. One that follows the last joins its
// piece. The result is that piece's companion, null at first, which lives while the piece is kept.
std::shared_ptr<void>& keep_piece(Worker& worker, std::span<std::byte> element);
void release_piece(Worker& worker, std::span<std::byte> element);
void release_pieces_of(Worker& worker, const void* companion);

std::size_t open_loops(Worker& worker);

// For a language that cannot tell a call's line: the program's code that opens the next loop.
void note_opener(Worker& worker, const void* code);

bool is_on_way_back_in(Worker& worker);

// On that way, for a finished loop whose body has a `return` or the like. Fails if the save is too
// old to tell whether that was taken.
void check_old_jump(Worker& worker, Site site);

// Whether the user has said, by `--accept-incomplete-save`, that no result depends on what the save
// of an earlier release lacks.
bool is_old_save_accepted();

}  // namespace polder::core
