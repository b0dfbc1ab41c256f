#include "sim/shared_warm_up.h"

#include <sys/wait.h>
#include <unistd.h>

#include <system_error>

#include "core/base/require.h"
#include "radio/script.h"

namespace emberline {
namespace {

bool have_one_field(const Scenario& one, const Scenario& other) {
    const auto stand_alike = [](const ScenarioNode& node, const ScenarioNode& twin) {
        return node.id == twin.id && node.role == twin.role && node.place == twin.place &&
               node.label == twin.label && node.moves.empty() == twin.moves.empty();
    };
    return one.seed == other.seed && one.warmup == other.warmup && one.radio == other.radio &&
           one.ip_links == other.ip_links && std::ranges::equal(one.nodes, other.nodes, stand_alike);
}

// Until then, nothing happens but the nodes' first boots.
TrueTime plot_start(const Scenario& scenario) {
    TrueTime start = scenario.faults.empty() ? TrueTime{} : std::min(TrueTime{}, scenario.faults.front().at);
    for (const Action& action : script_of(scenario)) {
        start = action.kind == ActionKind::boot ? start : std::min(start, action.at);
    }
    return start;
}

class Children {
public:
    void start(const std::function<int()>& work) {
        const pid_t child = fork();
        if (child < 0) {
            throw std::system_error(errno, std::generic_category(), "cannot start a process for a case");
        }
        if (child == 0) {
            // An exception must not carry the child back into its parent's loop.
            [&]() noexcept { _exit(work()); }();
        }
        ++running_;
    }

    void wait_until(std::size_t running_max) {
        for (; running_ > running_max; --running_) {
            int status = 0;
            require(wait(&status) > 0 && WIFEXITED(status), "a case's process ends by itself");
            worst_code_ = std::max(worst_code_, WEXITSTATUS(status));
        }
    }

    [[nodiscard]] int worst_code() const { return worst_code_; }

private:
    std::size_t running_ = 0;
    int worst_code_ = 0;
};

}  // namespace

int play_cases(std::span<const Scenario> cases, const TransportFactory& transport, std::size_t jobs,
               const std::function<int(WarmField&, const Scenario&)>& finish) {
    std::vector<std::vector<const Scenario*>> groups;
    for (const Scenario& scenario : cases) {
        const auto group = std::ranges::find_if(
            groups, [&](const auto& others) { return have_one_field(*others.front(), scenario); });
        (group == groups.end() ? groups.emplace_back() : *group).push_back(&scenario);
    }
    Children children;
    for (const std::vector<const Scenario*>& group : groups) {
        TrueTime start{};
        for (const Scenario* scenario : group) {
            start = std::min(start, plot_start(*scenario));
        }
        children.wait_until(jobs - 1);
        WarmField field{*group.front(), transport};
        field.warm_until(start);
        for (const Scenario* scenario : group) {
            children.wait_until(jobs - 1);
            children.start([&] { return finish(field, *scenario); });
        }
    }
    children.wait_until(0);
    return children.worst_code();
}

}  // namespace emberline
