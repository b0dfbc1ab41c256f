// A console's records on disk. Each stands alone, so one that is lost spoils no other.
#pragma once

#include "core/replica/order/order_host.h"
#include "core/service/console/command.h"

namespace emberline {

inline constexpr std::string_view command_key_prefix = "console/command/";
inline constexpr unsigned console_stamp_order = 0;  // of a CommandId in these records
inline constexpr Ticket ticket_max = (Ticket{1} << 53U) - 1;

// How far an urgent command has got with the older ones.
enum class Claim : std::uint8_t {
    none,
    undecided,  // it may yet be refused, or prove a retry
    standing,
    dormant,  // it has ended in no log, and has more to name if another try of it gets there
    logged,   // its countermand is, or is booked as a command of its own
};

struct CommandRecord {
    std::uint64_t sequence = 0;  // its place among this console's submissions
    Submission submission;
    CommandUpdate progress;        // its stamp is the id's
    std::optional<CommandId> id;   // once stamped, unless a cut has proved that stamp void
    bool from_format_1 = false;    // so the log may have it without its tag
    std::optional<Stamp> came_at;  // mesh time was no earlier when it came; only if a restart would send it
    bool is_judged = false;        // the log has said whether its entry is a repeat
    bool seems_new = false;        // so its index is told before that
    Claim claim = Claim::none;
    bool has_latecomers = false;  // it has overtaken commands that came too late for its entry to name them
    bool was_offered = false;     // to another console
    std::vector<TryMark> adopted_marks;  // the passed_marks of a later try
    std::optional<Stamp> taken_by;       // mesh time when it came, if its console knew that
    std::uint64_t ended_at = 0;          // the sequence that was next when it settled
};

[[nodiscard]] inline bool has_key(const CommandRecord& command) {
    return !command.submission.retry_key.empty();
}

[[nodiscard]] inline bool is_first_try(const CommandRecord& command) {
    return command.submission.first_try || !has_key(command);
}

[[nodiscard]] std::string command_key(Ticket ticket);
[[nodiscard]] Bytes encode_command(const CommandRecord& record);
[[nodiscard]] std::optional<CommandRecord> decode_command(ByteView bytes);

// The entry that a submission would become, less what ordering gives it.
[[nodiscard]] Entry entry_of(const Submission& submission);
// The same, without the targets that it has lost.
[[nodiscard]] Entry entry_of(const CommandRecord& record);
// What a console knows of a submission beyond its client's options, and gives to another that is to send it.
[[nodiscard]] Bytes encode_extras(const Submission& submission);
[[nodiscard]] bool decode_extras(ByteView bytes, Submission& submission);
// The same with its key's date, which only the targets as its client spelt them can bear out.
[[nodiscard]] Bytes encode_passed(const Submission& submission);
[[nodiscard]] bool decode_passed(ByteView bytes, Submission& submission);

// Those for which no urgent command has overtaken it.
[[nodiscard]] std::vector<NodeId> remaining_targets(const CommandRecord& record);
// How many units a command to a zone has room to leave out.
[[nodiscard]] std::size_t exceptions_max(const Submission& submission);
// Why this cannot be submitted, in words; nothing if it can.
[[nodiscard]] std::optional<std::string> submission_fault(const Submission& submission);

}  // namespace emberline
