// Drives the core with a clock, disk and radio of its own: a console sends one command, and both it and a
// relay deliver it. Here the clock is a counter, the disk a map and the radio a perfect wire.
#include <core/node.h>

#include <iostream>
#include <map>
#include <random>

namespace {

using namespace emberline;
using namespace std::chrono_literals;

constexpr Duration clock_step = 100us;  // finer than the radio's turnaround
constexpr Duration patience = 5min;

std::uint64_t random_word() {
    static std::random_device device;
    return std::uniform_int_distribution<std::uint64_t>{}(device);
}

class Device : private LogReader {
public:
    // A real device passes what its disk holds, and founding_records() only at its very first start.
    Device(const NodeConfig& config, Instant now)
        : id_(config.id),
          node_(config, {.records = founding_records(config)}, *this, Seed{random_word()}, now) {}

    Node& node() { return node_; }
    [[nodiscard]] bool has_delivered() const { return has_delivered_; }

    void step(Instant now, Device& neighbour) {
        if (on_air_ && now >= on_air_->at + air_time(on_air_->frame.size())) {
            neighbour.node_.on_frame(now, {.started = on_air_->at, .signal_db = 30, .frame = on_air_->frame});
            on_air_.reset();
            neighbour.carry_out_effects(now);
        }
        if (const std::optional<Instant> deadline = node_.next_deadline(); deadline && now >= *deadline) {
            node_.on_timer(now);
        }
        carry_out_effects(now);
    }

private:
    [[nodiscard]] std::optional<Bytes> read_entry(LogIndex index) const override {
        const auto found = entries_.find(index);
        return found == entries_.end() ? std::nullopt : std::optional{found->second};
    }

    void carry_out_effects(Instant now) {
        const Effects effects = node_.take_effects();
        if (effects.send) {
            on_air_ = effects.send->transmission;
        }
        if (effects.delivered) {
            deliver(*effects.delivered);
        }
        if (effects.write) {
            // A real disk also saves effects.write->records, and syncs both before it reports.
            for (const auto& [index, bytes] : effects.write->entries) {
                entries_[index] = bytes;
            }
            node_.on_durable(now, effects.write->id);
            carry_out_effects(now);
        }
    }

    void deliver(IndexRange range) {
        for (LogIndex index = range.first; index <= range.last; ++index) {
            const Bytes payload = node_.entry(index).value().payload;
            std::cout << "node " << static_cast<unsigned>(id_) << " delivers " << index << ": "
                      << std::string(payload.begin(), payload.end()) << '\n';
            has_delivered_ = true;
        }
    }

    NodeId id_;
    std::map<LogIndex, Bytes> entries_;
    Node node_;
    std::optional<Transmission> on_air_;
    bool has_delivered_ = false;
};

// `emberline provision` draws these for a real mesh.
NodeConfig draw_mesh() {
    NodeConfig config{.mesh = MeshId{random_word()},
                      .founders = {{NodeId{1}, BootId{random_word()}}, {NodeId{2}, BootId{random_word()}}}};
    for (std::uint8_t& byte : config.key) {
        byte = static_cast<std::uint8_t>(random_word());
    }
    return config;
}

NodeConfig as_node(NodeConfig config, NodeId id, Role role) {
    config.id = id;
    config.role = role;
    return config;
}

}  // namespace

int main() {
    const NodeConfig mesh = draw_mesh();
    const Instant start{};
    Device console{as_node(mesh, NodeId{1}, Role::console), start};
    Device relay{as_node(mesh, NodeId{2}, Role::relay), start};

    const std::string_view command = "close gate 7";
    console.node().submit(start, {.payload = {command.begin(), command.end()}, .expiry = std::nullopt});
    for (Instant now = start; now < start + patience; now += clock_step) {
        console.step(now, relay);
        relay.step(now, console);
        if (console.has_delivered() && relay.has_delivered()) {
            return 0;
        }
    }
    std::cerr << "the command was not delivered\n";
    return 1;
}
