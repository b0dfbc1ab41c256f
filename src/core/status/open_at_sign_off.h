#pragma once

#include "core/service/console/command_book.h"
#include "core/status/status.h"

namespace emberline {

// The commands that were open when a console began to sign off. Whoever asks, and however often, is told what
// came of each.
class OpenAtSignOff {
public:
    void take_stock(const CommandBook& book);
    // A command counts as open until its end is saved, since only then can its sender learn of it.
    void describe(const CommandBook& book, NodeStatus& status) const;

private:
    std::vector<Ticket> tickets_;
};

}  // namespace emberline
