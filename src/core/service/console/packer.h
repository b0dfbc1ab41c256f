#pragma once

#include "core/service/console/waiting_line.h"
#include "core/service/proof/prover.h"

namespace emberline {

// Makes messages of commands: it dates and compresses their entries, fits their tags and proofs to the frame,
// and says when a short command should wait for company.
class Packer {
public:
    Packer(Prover prover, Pace pace, const WaitingLine& line) : prover_(prover), pace_(pace), line_(line) {}

    // Call it about once a second.
    void set_mesh_time(Instant now, Stamp present) { mesh_time_ = {now, present}; }
    [[nodiscard]] Stamp mesh_time_at(Instant instant) const;

    // Adds the command's entry to a message that will leave then, with that stamp. False if it is full.
    [[nodiscard]] bool add(std::vector<Entry>& message, Entry entry, const BookedCommand& command,
                           Instant leaves, Stamp stamp) const;
    [[nodiscard]] Draft finish(Instant now, std::vector<Entry> message, Stamp stamp,
                               const StampingRoom& room);

    // Nothing should be stamped before then, so that a pack can fill.
    [[nodiscard]] std::optional<Instant> gathers_until() const { return gather_until_; }
    void stop_gathering() { gather_until_.reset(); }
    void stop_gathering_if_full(Instant now);

private:
    void date(Entry& entry, const BookedCommand& command, Instant leaves, Stamp lead) const;
    void fit_tag(Entry& entry, bool is_signed) const;

    Prover prover_;
    Pace pace_;
    const WaitingLine& line_;
    std::pair<Instant, Stamp> mesh_time_;
    std::optional<Instant> gather_until_;
};

}  // namespace emberline
