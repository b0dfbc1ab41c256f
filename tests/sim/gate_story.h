// Givers and gates. The simulator holds every span against true time.
#pragma once

#include <fmt/core.h>

#include "sim/stories.h"

namespace emberline {

// A command that knows when it was given, as those of our own clients do.
struct Given {
    Submission submission;
    TrueTime at{};
};

inline Submission to_gate(std::string_view action, NodeId gate, bool urgent = false) {
    return {.payload = {action.begin(), action.end()},
            .expiry = std::nullopt,
            .urgent = urgent,
            .targets = {gate},
            .topic = std::string{gate_topic}};
}

inline Given give(const Mesh& mesh, std::uint16_t giver, Submission submission) {
    static std::uint32_t count = 0;
    submission.giver = Giver{giver, ++count, true};
    submission.retry_key = fmt::format("9f1c2d3e-aaaa-8bbb-8ccc-{:012}", count);
    submission.first_try = true;
    return {std::move(submission), mesh.now()};
}

inline Mesh::Label try_at(Mesh& mesh, NodeId console, Given& given) {
    Submission submission = given.submission;
    given.submission.first_try = false;
    submission.waited = submission.least_wait =
        Pace{mesh.host(console).config().radio}.real(mesh.now() - given.at);
    return mesh.submit(console, std::move(submission));
}

// What stands at the gate, by its own log.
inline std::vector<std::string> moves_of(Mesh& mesh, NodeId gate) {
    std::vector<std::string> moves;
    mesh.call(gate, [&](Node& reader, Instant now) {
        for (LogIndex index = reader.first_index(); index <= reader.status(now).delivered; ++index) {
            const Entry entry = reader.entry(index).value();
            if (entry.verdict == Verdict::applies && std::ranges::count(entry.targets, gate) > 0 &&
                !is_superseded_at(entry, gate)) {
                moves.emplace_back(entry.payload.begin(), entry.payload.end());
            }
        }
    });
    return moves;
}

inline CommandUpdate answer_to(Mesh& mesh, Mesh::Label label) {
    const Mesh::Submitted& command = mesh.submitted().at(label);
    CommandUpdate answer;
    mesh.call(command.console, [&](Node& sender, Instant) {
        answer = sender.command(command.progress.ticket).value_or(CommandReport{}).progress;
    });
    return answer;
}

}  // namespace emberline
