// SQLite against LMDB under a mesh's load: many processes, each syncing one entry and one record at a time.
// Usage: store_engines sqlite|lmdb FOLDER PROCESSES COMMITS_PER_SECOND SECONDS
#include <lmdb.h>
#include <sqlite3.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <filesystem>
#include <functional>
#include <thread>

using Clock = std::chrono::steady_clock;
using Commit = std::function<void(std::size_t)>;
static char entry[230];
static char record[150];

static void check(int code) {
    if (code != 0 && code != SQLITE_DONE) {
        std::abort();
    }
}

static Commit open_sqlite(const std::string& folder) {
    sqlite3* database = nullptr;
    check(sqlite3_open((folder + "/db").c_str(), &database));
    check(sqlite3_exec(database,
                       "pragma locking_mode=exclusive; pragma journal_mode=wal; pragma synchronous=full;"
                       "pragma wal_autocheckpoint=128; create table entries(k integer primary key, v);"
                       "create table records(k text primary key, v) without rowid",
                       nullptr, nullptr, nullptr));
    sqlite3_stmt* put_entry = nullptr;
    sqlite3_stmt* put_record = nullptr;
    check(sqlite3_prepare_v2(database, "replace into entries values(?,?)", -1, &put_entry, nullptr));
    check(
        sqlite3_prepare_v2(database, "replace into records values('frontier',?)", -1, &put_record, nullptr));
    return [=](std::size_t index) {
        check(sqlite3_exec(database, "begin", nullptr, nullptr, nullptr));
        sqlite3_bind_int64(put_entry, 1, static_cast<sqlite3_int64>(index));
        sqlite3_bind_blob(put_entry, 2, entry, sizeof entry, nullptr);
        ++record[0];
        sqlite3_bind_blob(put_record, 1, record, sizeof record, nullptr);
        for (sqlite3_stmt* statement : {put_entry, put_record}) {
            check(sqlite3_step(statement));
            sqlite3_reset(statement);
        }
        check(sqlite3_exec(database, "commit", nullptr, nullptr, nullptr));
    };
}

static Commit open_lmdb(const std::string& folder) {
    MDB_env* environment = nullptr;
    check(mdb_env_create(&environment));
    check(mdb_env_set_mapsize(environment, 1UL << 32U));
    check(mdb_env_open(environment, folder.c_str(), 0, 0600));
    return [=](std::size_t index) {
        MDB_txn* transaction = nullptr;
        MDB_dbi table = 0;
        check(mdb_txn_begin(environment, nullptr, 0, &transaction));
        check(mdb_dbi_open(transaction, nullptr, MDB_INTEGERKEY, &table));
        MDB_val key{sizeof index, &index};
        MDB_val value{sizeof entry, entry};
        check(mdb_put(transaction, table, &key, &value, 0));
        index = 0;
        value = {sizeof record, record};
        check(mdb_put(transaction, table, &key, &value, 0));
        check(mdb_txn_commit(transaction));
    };
}

int main(int /*count*/, char** arguments) {
    const std::string engine = arguments[1];
    const std::size_t processes = std::stoul(arguments[3]);
    const std::size_t rate = std::stoul(arguments[4]);
    const std::size_t commits = rate * std::stoul(arguments[5]);
    const std::size_t total = processes * commits;
    auto* times = static_cast<double*>(
        mmap(nullptr, total * sizeof(double), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    const auto period = std::chrono::microseconds{1'000'000 / rate};
    const auto start = Clock::now() + std::chrono::seconds{3};
    for (std::size_t process = 0; process < processes; ++process) {
        if (fork() != 0) {
            continue;
        }
        const std::string folder = std::string{arguments[2]} + "/" + std::to_string(process);
        std::filesystem::create_directories(folder);
        const Commit commit = engine == "sqlite" ? open_sqlite(folder) : open_lmdb(folder);
        for (std::size_t i = 0; i < commits; ++i) {
            std::this_thread::sleep_until(start + period * i + period * process / processes);
            const auto began = Clock::now();
            commit(i + 1);
            times[process * commits + i] = std::chrono::duration<double>(Clock::now() - began).count();
        }
        _exit(0);
    }
    while (wait(nullptr) > 0) {
    }
    rusage usage{};
    getrusage(RUSAGE_CHILDREN, &usage);
    const auto micros = [](timeval time) { return time.tv_sec * 1e6 + time.tv_usec; };
    std::sort(times, times + total);
    std::printf("%s: %.0f commits/s, p50 %.1f ms, p99 %.1f ms, %.0f us CPU and %.0f bytes a commit\n",
                engine.c_str(), total / std::chrono::duration<double>(Clock::now() - start).count(),
                times[total / 2] * 1e3, times[total * 99 / 100] * 1e3,
                (micros(usage.ru_utime) + micros(usage.ru_stime)) / total, usage.ru_oublock * 512.0 / total);
}
