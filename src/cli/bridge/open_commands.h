#pragma once

#include <deque>
#include <map>
#include <optional>

#include "cli/bridge/bridge_disk.h"
#include "core/service/console/command.h"

namespace emberline {

// The commands whose fate the broker has yet to get, each with an answer that it was given. A console that
// loses its disk never speaks of them again, so their senders get a last answer only from this list.
//
// Its file is a journal, with a line for each command that comes, and a bare ticket for each that goes.
// It also has each refusal, of which no console keeps a record, and `null` as the broker takes the oldest.
class OpenCommands {
public:
    OpenCommands(std::filesystem::path path, BridgeDisk& disk);

    [[nodiscard]] const std::map<Ticket, std::string>& answers() const { return answers_; }
    void note(Ticket ticket, const std::string& answer);
    // Unless it has had another answer since.
    void close(Ticket ticket, const std::string& answer);
    [[nodiscard]] const std::deque<std::string>& refusals() const { return refusals_; }
    void note_refusal(const std::string& answer);
    void close_oldest_refusal();
    void sync();  // without it, changes outlast a kill, but perhaps not a power cut

private:
    void append(const std::string& line);
    void rewrite();

    std::filesystem::path path_;
    BridgeDisk& disk_;
    std::map<Ticket, std::string> answers_;
    std::deque<std::string> refusals_;
    std::size_t lines_ = 0;
    std::optional<std::size_t> bytes_;  // nothing unless the file is known to be whole
};

}  // namespace emberline
