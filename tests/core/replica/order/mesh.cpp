#include "core/replica/order/mesh.h"

#include "core/entry/admin_record.h"
#include "core/port/crypto.h"

namespace emberline::order_test {

namespace {
constexpr int heard_per_tick = 4;
constexpr SigningKey authority{1};
}  // namespace

Mesh::Mesh(Shape shape, Seed seed) : random_(seed) {
    NodeConfig config{.mesh = MeshId{random_.next()}};
    for (std::size_t node = shape.nodes - shape.founders; node < shape.nodes; ++node) {
        config.founders.push_back({id(node), BootId{random_.next()}});
    }
    config.credentials.authority = public_key_of(authority);
    for (std::size_t console = 0; console < shape.consoles; ++console) {
        config.credentials.consoles[id(console)] = {};
    }
    for (std::size_t node = 0; node < shape.nodes; ++node) {
        config.id = id(node);
        config.role = node < shape.consoles ? Role::console : Role::relay;
        units_.push_back({.config = config, .disk = {.records = order_founding_records(config)}});
        boot(node);
    }
}

void Mesh::boot(std::size_t node) {
    Unit& unit = units_[node];
    unit.host = std::make_unique<Host>(unit.config, unit.disk, witness_, random_, now_);
    unit.host->order().set_barred(barred_);
}

void Mesh::add_console_by_order(std::size_t console) {
    barred_.added_consoles.insert(id(console));
    for (std::size_t node = 0; node < size(); ++node) {
        units_[node].config.credentials.consoles.erase(id(console));
        boot(node);
    }
}

std::size_t Mesh::add_twin(std::size_t node, Disk disk) {
    witness_.allow_twin(units_[node].config.id);
    units_.push_back({.config = units_[node].config, .disk = std::move(disk)});
    boot(units_.size() - 1);
    return units_.size() - 1;
}

void Mesh::order_to_go_on(std::size_t node, std::vector<NodeId> gone) {
    const OrderStatus stuck = status(node);
    const Bytes words = sign_admin_record(
        authority, GoOnRecord{stuck.view, stuck.view_name, ++go_on_serial_, std::move(gone)});
    order(node).hear_notice(now_, {{Topic::go_on, no_node, stuck.view}, go_on_serial_, words});
}

void Mesh::work(std::size_t node) {
    Unit& unit = units_[node];
    for (int pass = 0; pass < 2 && unit.host; ++pass) {
        unit.host->order().set_clock_step(unit.clock_step);
        unit.host->work(now_, mesh_time() + unit.clock_lead);
        unit.host->finish_write(now_, unit.sync_time);
    }
}

void Mesh::tell(std::size_t from, std::size_t to, const Uptake& uptake) {
    units_[to].host->hear(now_, units_[from].host->packet(), uptake);
    work(to);
}

void Mesh::tick() {
    now_ += tick_time;
    auto& sent = air_.emplace_back();
    for (std::size_t node = 0; node < size(); ++node) {
        if (units_[node].host) {
            sent.emplace_back(node, units_[node].host->packet());
        }
    }
    while (air_.size() > latency_ticks_ + 1) {
        air_.pop_front();
    }
    const auto& arriving = air_.front();
    std::vector<const Packet*> in_reach;
    for (std::size_t node = 0; node < size(); ++node) {
        Unit& unit = units_[node];
        in_reach.clear();
        for (const auto& [from, packet] : arriving) {
            if (from != node && from < size() && units_[from].side == unit.side) {
                in_reach.push_back(&packet);
            }
        }
        for (int heard = 0; unit.host && !unit.deaf && heard < heard_per_tick && !in_reach.empty(); ++heard) {
            std::swap(in_reach[random_.below(in_reach.size())], in_reach.back());
            unit.host->hear(now_, *in_reach.back(), unit.uptake);
            in_reach.pop_back();
        }
        work(node);
    }
}

void Mesh::run_for(Duration time) {
    static_cast<void>(run_until(time, [] { return false; }));
}

bool Mesh::run_until(Duration limit, const std::function<bool()>& done) {
    for (const Instant end = now_ + limit; now_ < end;) {
        tick();
        if (done()) {
            return true;
        }
    }
    return false;
}

bool Mesh::run_until_admitted(Duration limit) {
    return run_until(limit, [&] {
        return std::ranges::none_of(units_, [&](const Unit& unit) {
            return unit.host && unit.host->order().status(now_).admission == SourceState::asking;
        });
    });
}

bool Mesh::run_until_accepted(Serial command, Duration limit) {
    return run_until(limit, [&] { return witness_.is_accepted(command) && witness_.is_logged(command); });
}

bool Mesh::is_caught_up() const {
    return std::ranges::all_of(units_, [&](const Unit& unit) {
        return !unit.host || unit.deaf || unit.uptake.entries == 0 ||
               std::ranges::equal(unit.host->state().log, witness_.log());
    });
}

}  // namespace emberline::order_test
