#pragma once

#include <memory>

#include "core/console/console.h"
#include "core/support/memory_disk.h"

namespace emberline {

// A console and its disk, with the test in the place of ordering.
class ConsoleRig {
public:
    ConsoleRig() { boot(); }

    // Whatever was not synced is lost.
    void boot() {
        console.reset();
        writes = std::make_unique<WriteQueue>();
        source.boot = BootId{++boots};
        console = std::make_unique<Console>(disk.records, *writes, board, Seed{boots});
    }

    void sync() {
        disk.sync(*writes);
        console->book().on_durable();
    }

    SubmitResult offer(Submission submission) const { return queue().submit(now, std::move(submission)); }

    Ticket submit(Submission submission) {
        const Ticket ticket = offer(std::move(submission)).command.ticket;
        sync();
        return ticket;
    }

    void admit(std::optional<CommandId> last = {}) {
        ++source.admitted;
        queue().on_admitted(now, last);
    }

    // `source` is then that command's id.
    std::optional<Draft> stamp() {
        ++source.stamp;
        std::optional<Draft> draft = queue().stamp_next(now, source);
        sync();
        return draft;
    }

    [[nodiscard]] CommandQueue& queue() const { return console->queue(); }
    [[nodiscard]] CommandUpdate progress(Ticket ticket) const {
        return told_progress(*console->book().find(ticket));
    }

    CommandState state(Ticket ticket) {
        sync();
        return progress(ticket).state;
    }

    Instant now;
    std::uint64_t boots = 0;
    CommandId source;
    MemoryDisk disk;
    GossipStore gossip_store;
    ReceiptBoard board{gossip_store};
    std::unique_ptr<WriteQueue> writes;
    std::unique_ptr<Console> console;
};

inline Submission lasting(std::string_view payload, std::vector<NodeId> targets = {}) {
    return {.payload = bytes_of(payload), .expiry = std::nullopt, .targets = std::move(targets)};
}

inline Submission urgent(std::string_view payload, std::vector<NodeId> targets = {}) {
    Submission submission = lasting(payload, std::move(targets));
    submission.urgent = true;
    return submission;
}

}  // namespace emberline
