! Sums the kind of array that its argument names, twice. Prints the sum and an unrelated value.
program arguments
  use polder
  implicit none
  type particle
    integer :: x, mass
  end type
  type(particle), allocatable, target :: particles(:)
  type(polder_state) :: total
  type(polder_step) :: step
  integer, allocatable :: none(:)
  integer :: got
  character(80) :: what, line

  call get_command_argument(1, what)
  call polder_start()
  total = polder_declare_state('total', 0)
  allocate (particles(3), source=particle(1000, 1))
  allocate (none(size(particles) - 4))
  step = polder_loop(2)
  do while (polder_next(step))
    if (what == 'component') call polder_reduce(step, total, POLDER_ADD, particles%mass)
    if (what == 'one component') call polder_reduce(step, total, POLDER_ADD, particles(2)%mass)
    if (what == 'none allocated') call polder_reduce(step, total, POLDER_ADD, none)
    call polder_observe(step, none)
    call polder_observe(step, what)
    call polder_observe(step, particles%x)
    call add_up([1, 2, 3], 3)
    call polder_wait(step)
    call polder_get(step, total, got)
    write (line, *) got, particles(1)%x
    call polder_print(step, line)
  end do
  call polder_finish()

contains
  subroutine add_up(v, n)
    integer, intent(in) :: v(*), n
    if (what == 'sized') call polder_reduce(step, total, POLDER_ADD, v(1:n))
    if (what == 'empty') call polder_reduce(step, total, POLDER_ADD, v(n:n - 1))
    if (what == 'picked') call polder_reduce(step, total, POLDER_ADD, v([1, n]))
    if (what == 'backward') call polder_reduce(step, total, POLDER_ADD, v(n:n - 2))
  end subroutine
end program
